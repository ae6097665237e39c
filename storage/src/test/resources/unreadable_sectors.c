// An LD_PRELOAD library. A read that would return MARKER fails with EIO, so a sector that is filled
// with it is unreadable until it is rewritten. No errno has its English text, as in another locale.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static const char MARKER[] = "BADBLOCK";

// Only the first two reads of this marker fail, and later ones return it.
static const char INTERMITTENT_MARKER[] = "FLAKYBLK";
static int remaining_failure_count = 2;

static int contains_marker(ssize_t byte_count, const void *buffer, const char *marker) {
  return byte_count > 0 && memmem(buffer, byte_count, marker, strlen(marker)) != NULL;
}

// Returns 1, once, after a scenario has created the file with this name in TRIGGER_DIRECTORY.
static int consume_trigger(const char *name) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", getenv("TRIGGER_DIRECTORY"), name);
  return unlink(path) == 0;
}

// Removes the last character of the file table-read-pattern, and returns whether it was '1'.
static int consume_pattern(void) {
  static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
  char path[4096], last = '0';
  snprintf(path, sizeof path, "%s/table-read-pattern", getenv("TRIGGER_DIRECTORY"));
  pthread_mutex_lock(&mutex);
  int descriptor = open(path, O_RDWR);
  if (descriptor >= 0) {
    off_t offset = lseek(descriptor, -1, SEEK_END);
    if (offset >= 0 && (syscall(SYS_read, descriptor, &last, 1) != 1 || ftruncate(descriptor, offset))) {
      abort();
    }
    close(descriptor);
  }
  pthread_mutex_unlock(&mutex);
  return last == '1';
}

static int is_thread(const char *expected_name) {
  char name[16] = {0};
  prctl(PR_GET_NAME, name);
  return strcmp(name, expected_name) == 0;
}

static int has_path_part(int descriptor, const char *part) {
  char link[64], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, part) != NULL;
}

static int is_table_file(int descriptor) { return has_path_part(descriptor, ".sst"); }

static int is_failed_sync(int descriptor) {
  return (is_thread("rocksdb:low") && is_table_file(descriptor) && consume_trigger("fail-compaction-sync")) ||
         (is_thread("rocksdb:high") && is_table_file(descriptor) && consume_trigger("fail-flush-sync")) ||
         (has_path_part(descriptor, "MANIFEST") && consume_trigger("fail-manifest-sync"));
}

int fdatasync(int descriptor) {
  if (is_failed_sync(descriptor)) {
    errno = ENOSPC;
    return -1;
  }
  return syscall(SYS_fdatasync, descriptor);
}

static ssize_t check_result(ssize_t byte_count, const void *buffer) {
  if (contains_marker(byte_count, buffer, MARKER) ||
      (contains_marker(byte_count, buffer, INTERMITTENT_MARKER) && remaining_failure_count-- > 0)) {
    errno = EIO;
    return -1;
  }
  return byte_count;
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
  if (is_table_file(descriptor) && (consume_trigger("fail-table-read") || consume_pattern())) {
    errno = EIO;
    return -1;
  }
  return check_result(syscall(SYS_pread64, descriptor, buffer, length, offset), buffer);
}

ssize_t pread(int descriptor, void *buffer, size_t length, off_t offset) {
  return pread64(descriptor, buffer, length, offset);
}

ssize_t read(int descriptor, void *buffer, size_t length) {
  return check_result(syscall(SYS_read, descriptor, buffer, length), buffer);
}

char *strerror_r(int error_number, char *buffer, size_t length) {
  snprintf(buffer, length, "Fehler %d", error_number);
  return buffer;
}

int __xpg_strerror_r(int error_number, char *buffer, size_t length) {
  strerror_r(error_number, buffer, length);
  return 0;
}
