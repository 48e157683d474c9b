/*
 * Fails one sync of the catalog's log as Linux does: readers still see the bytes, later syncs
 * succeed, and yet the bytes never reach the disk unless they are written again. The sync fails
 * once the file ./fail exists. The end of the process is a power cut. For one open log at a time.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static off_t last_from, last_to, lost_from, lost_to;
static int lost_file = -1;
static ino_t lost_inode;

static int is_log(int file) {
  char name[64], path[PATH_MAX] = "";
  snprintf(name, sizeof name, "/proc/self/fd/%d", file);
  return readlink(name, path, sizeof path - 1) > 0 && strstr(path, "/log_");
}

static ino_t inode_of(int file) {
  struct stat status;
  return fstat(file, &status) == 0 ? status.st_ino : 0;
}

static void written(int file, off_t from, size_t length) {
  last_from = from;
  last_to = from + length;
  if (inode_of(file) == lost_inode && last_from <= lost_from && last_to >= lost_to) {
    lost_to = lost_from;
  }
}

ssize_t write(int file, const void *bytes, size_t length) {
  if (is_log(file)) written(file, lseek(file, 0, SEEK_CUR), length);
  return syscall(SYS_write, file, bytes, length);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t offset) {
  if (is_log(file)) written(file, offset, length);
  return syscall(SYS_pwrite64, file, bytes, length, offset);
}

int fdatasync(int file) {
  if (!is_log(file) || unlink("fail") != 0) return syscall(SYS_fdatasync, file);
  lost_file = dup(file);
  lost_inode = inode_of(file);
  lost_from = last_from;
  lost_to = last_to;
  errno = EIO;
  return -1;
}

__attribute__((destructor)) static void cut_the_power(void) {
  for (off_t at = lost_from; at < lost_to; at++) syscall(SYS_pwrite64, lost_file, "", 1, at);
}
