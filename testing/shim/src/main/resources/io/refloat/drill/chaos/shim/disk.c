/*
 * Makes the files under ./data slow or full, and keeps the record by which UndoRecord.java takes
 * back what was not synced. It hooks the calls that a JVM makes on a 64-bit Linux.
 */
#include "control.h"

#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#define AT_POSITION (-1)
#define TO_THE_END (INT64_MAX / 2)
#define NAME_BYTES 64

enum kind { CHANGE, SYNC };

/* A change is followed by the bytes that it was about to replace. */
struct entry {
  int64_t kind, inode, began_nanos, old_size, offset, old_bytes;
};

static char data_folder[PATH_MAX];

__attribute__((constructor)) static void find_data_folder(void) {
  if (!getcwd(data_folder, sizeof data_folder - sizeof "/data/")) abort();
  strcat(data_folder, "/data/");
}

static int is_data(int file, struct stat *status) {
  char name[NAME_BYTES], path[PATH_MAX];
  if (fstat(file, status) != 0 || !S_ISREG(status->st_mode)) return 0;
  snprintf(name, sizeof name, "/proc/self/fd/%d", file);
  ssize_t length = readlink(name, path, sizeof path), prefix = strlen(data_folder);
  return length > prefix && memcmp(path, data_folder, prefix) == 0;
}

/* A folder that has gone belongs to an old generation, which will never be undone. */
static void append(int64_t generation, struct entry entry, void *old) {
  char name[NAME_BYTES];
  snprintf(name, sizeof name, "undo/%ld/record", generation);
  int record = open(name, O_WRONLY | O_APPEND | O_CLOEXEC);
  if (record < 0 && errno == ENOENT) return;
  struct iovec parts[] = {{&entry, sizeof entry}, {old, entry.old_bytes}};
  /* With a sync missing from the record, the undo would take back what was promised. */
  if (syscall(SYS_writev, record, parts, 2) < 0) {
    perror("the fault shim cannot keep its undo record");
    abort();
  }
  close(record);
}

/* A hard link follows the file through renames, and keeps its inode from being used again. */
static void record_change(int64_t generation, int file, struct entry change, int64_t length) {
  char name[NAME_BYTES], link[NAME_BYTES];
  snprintf(name, sizeof name, "/proc/self/fd/%d", file);
  snprintf(link, sizeof link, "undo/%ld/%ld", generation, change.inode);
  if (linkat(AT_FDCWD, name, AT_FDCWD, link, AT_SYMLINK_FOLLOW) != 0 && errno != EEXIST) return;
  void *old = NULL;
  if (change.offset < change.old_size) {
    int64_t rest = change.old_size - change.offset, wanted = length < rest ? length : rest;
    int readable = open(name, O_RDONLY | O_CLOEXEC);
    old = malloc(wanted);
    ssize_t got = syscall(SYS_pread64, readable, old, wanted, change.offset);
    change.old_bytes = got < 0 ? 0 : got;
    close(readable);
  }
  append(generation, change, old);
  free(old);
}

/* Takes bytes from a disk of limited size, or gives them back. False if it has too few. */
static int take_room(int64_t bytes) {
  if (!shim_control->disk_bytes) return 1;
  int64_t left = __atomic_sub_fetch(&shim_control->disk_free_bytes, bytes, __ATOMIC_SEQ_CST);
  if (left >= 0 || bytes <= 0) return 1;
  __atomic_add_fetch(&shim_control->disk_free_bytes, bytes, __ATOMIC_SEQ_CST);
  return 0;
}

/* Says whether there is room for the change, and records it if so. */
static int admit(int file, int64_t offset, int64_t length) {
  int64_t generation = shim_control->undo_generation;
  if (!generation && !shim_control->disk_full && !shim_control->disk_bytes) return 1;
  /* Before the size is read, so that the size includes all that an earlier sync has promised. */
  int64_t began = shim_monotonic_nanos();
  struct stat status;
  if (!is_data(file, &status)) return 1;
  if (offset == AT_POSITION) {
    offset = fcntl(file, F_GETFL) & O_APPEND ? status.st_size : lseek(file, 0, SEEK_CUR);
  }
  int64_t growth = (length == TO_THE_END ? offset : offset + length) - status.st_size;
  if (length == TO_THE_END) {
    take_room(growth < 0 ? growth : 0);
  } else if (growth > 0 && (shim_control->disk_full || !take_room(growth))) {
    errno = ENOSPC;
    return 0;
  }
  if (generation) {
    struct entry change = {CHANGE, status.st_ino, began, status.st_size, offset, 0};
    record_change(generation, file, change, length);
  }
  return 1;
}

/* Ends early if the disk is healed. */
static void dawdle(int64_t began) {
  while (shim_monotonic_nanos() - began < shim_control->disk_delay_nanos) usleep(2000);
}

static int sync_with(long call, int file) {
  int64_t began = shim_monotonic_nanos();
  struct stat status;
  if (!is_data(file, &status)) return syscall(call, file);
  dawdle(began);
  int result = syscall(call, file);
  int64_t generation = shim_control->undo_generation;
  if (result == 0 && generation) {
    append(generation, (struct entry){SYNC, status.st_ino, began, 0, 0, 0}, NULL);
  }
  return result;
}

int fsync(int file) { return sync_with(SYS_fsync, file); }

int fdatasync(int file) { return sync_with(SYS_fdatasync, file); }

ssize_t pread64(int file, void *bytes, size_t length, off64_t offset) {
  struct stat status;
  if (shim_control->disk_delay_nanos && is_data(file, &status)) dawdle(shim_monotonic_nanos());
  return syscall(SYS_pread64, file, bytes, length, offset);
}

ssize_t write(int file, const void *bytes, size_t length) {
  return admit(file, AT_POSITION, length) ? syscall(SYS_write, file, bytes, length) : -1;
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
  return admit(file, offset, length) ? syscall(SYS_pwrite64, file, bytes, length, offset) : -1;
}

ssize_t writev(int file, const struct iovec *parts, int count) {
  int64_t length = 0;
  for (int part = 0; part < count; part++) length += parts[part].iov_len;
  return admit(file, AT_POSITION, length) ? syscall(SYS_writev, file, parts, count) : -1;
}

int ftruncate64(int file, off64_t length) {
  return admit(file, length, TO_THE_END) ? syscall(SYS_ftruncate, file, length) : -1;
}

static int is_data_path(const char *name) {
  char path[PATH_MAX + 1];
  return realpath(name, path) && strncmp(strcat(path, "/"), data_folder, strlen(data_folder)) == 0;
}

int unlink(const char *name) {
  struct stat status;
  int counts = shim_control->disk_bytes && is_data_path(name) && stat(name, &status) == 0;
  int result = syscall(SYS_unlinkat, AT_FDCWD, name, 0);
  if (result == 0 && counts) take_room(-status.st_size);
  return result;
}

int statvfs64(const char *name, struct statvfs64 *status) {
  int (*real)(const char *, struct statvfs64 *) = dlsym(RTLD_NEXT, "statvfs64");
  int result = real(name, status);
  int64_t bytes = shim_control->disk_bytes, free_bytes = shim_control->disk_free_bytes;
  if (result == 0 && bytes && is_data_path(name)) {
    status->f_blocks = bytes / status->f_frsize;
    status->f_bfree = status->f_bavail = free_bytes < 0 ? 0 : free_bytes / status->f_frsize;
  }
  return result;
}
