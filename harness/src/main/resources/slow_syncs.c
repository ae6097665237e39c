// For LD_PRELOAD. Delays every sync while the file $SLOW_SYNCS_TRIGGER exists.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

// Ten operations of a disk with 50 IOPS.
#define DELAY_MICROS 200000

static int run_sync(long syscall_number, int descriptor) {
  if (access(getenv("SLOW_SYNCS_TRIGGER"), F_OK) == 0) usleep(DELAY_MICROS);
  return syscall(syscall_number, descriptor);
}

int fsync(int descriptor) { return run_sync(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return run_sync(SYS_fdatasync, descriptor); }
