/* Maps the control file, which lies in the process's working folder. */
#include "control.h"

#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

static struct control nothing_amiss;
volatile struct control *shim_control = &nothing_amiss;

__attribute__((constructor)) static void map_control(void) {
  int file = open("shim.control", O_RDWR | O_CLOEXEC);
  void *mapped = mmap(NULL, sizeof(struct control), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) {
    perror("the fault shim cannot map shim.control");
    exit(1);
  }
  close(file);
  shim_control = mapped;
}
