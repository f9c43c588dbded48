/* Preloaded into a node. The size of the file MARKS/DEVICE-INODE is the offset of that file's bad sector. */
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int fd, void *to, size_t n, off64_t at) {
    struct stat file, mark;
    char name[4096];
    fstat(fd, &file);
    snprintf(name, sizeof name, "%s/%lu-%lu", MARKS, file.st_dev, file.st_ino);
    if (!stat(name, &mark) && at < mark.st_size + 4096 && at + n > mark.st_size) return errno = EIO, -1;
    return syscall(SYS_pread64, fd, to, n, at);
}
