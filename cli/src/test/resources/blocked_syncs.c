// For LD_PRELOAD. Blocks every sync while the file $BLOCKED_SYNCS_TRIGGER exists, and registers an
// exit handler that never returns, so that only _exit or a fatal signal ends the process.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void block_exit(void) {
  for (;;) pause();
}

__attribute__((constructor)) static void register_exit_handler(void) {
  unsetenv("LD_PRELOAD"); // RocksDB's loader waits for the exit of a child process.
  atexit(block_exit);
}

static int run_sync(long syscall_number, int descriptor) {
  while (access(getenv("BLOCKED_SYNCS_TRIGGER"), F_OK) == 0) usleep(10000);
  return syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }
