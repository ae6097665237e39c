// For LD_PRELOAD. Blocks every sync while the file $BLOCKED_SYNCS_TRIGGER exists, and registers an
// exit handler that never returns, so that only _exit or a fatal signal ends the process.
// Every sync of the path to which the link $FAILED_SYNC_LINK points fails with EIO.
// Every pwrite fails with ENOSPC while the file $FULL_DISK_TRIGGER exists.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void block_exit(void) {
  for (;;) pause();
}

__attribute__((constructor)) static void register_exit_handler(void) {
  unsetenv("LD_PRELOAD"); // RocksDB's loader waits for the exit of a child process.
  atexit(block_exit);
}

static int is_failure_target(int descriptor) {
  struct stat target, file;
  const char *link_path = getenv("FAILED_SYNC_LINK");
  return link_path && stat(link_path, &target) == 0 && fstat(descriptor, &file) == 0 &&
         target.st_dev == file.st_dev && target.st_ino == file.st_ino;
}

static int run_sync(long syscall_number, int descriptor) {
  while (access(getenv("BLOCKED_SYNCS_TRIGGER"), F_OK) == 0) usleep(10000);
  if (is_failure_target(descriptor)) {
    errno = EIO;
    return -1;
  }
  return syscall(syscall_number, descriptor);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t size_bytes, off64_t offset) {
  const char *trigger_path = getenv("FULL_DISK_TRIGGER");
  if (trigger_path && access(trigger_path, F_OK) == 0) {
    errno = ENOSPC;
    return -1;
  }
  return syscall(SYS_pwrite64, descriptor, buffer, size_bytes, offset);
}

int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }
