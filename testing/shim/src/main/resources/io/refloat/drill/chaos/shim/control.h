/* The file through which a drill steers the shim in one process. Controls.java has the same layout. */
#define _GNU_SOURCE
#include <stdint.h>

#define PORTS 65536

struct control {
  int64_t clock_offset_nanos;
  int64_t disk_delay_nanos;
  int64_t disk_full;
  int64_t undo_generation; /* names the folder of the undo record; 0 keeps none */
  int64_t own_port;
  int64_t links_wanted;  /* raised after each change to the two tables */
  int64_t links_applied; /* written by the shim: the links_wanted that is now in force */
  int64_t links_error;   /* written by the shim: why the kernel refused a filter */
  int64_t disk_bytes;      /* if not 0, the disk has this size */
  int64_t disk_free_bytes; /* and this much of it is free, which the shim keeps count of */
  uint8_t loss_percent[PORTS]; /* of the packets from the node that listens on each port */
  int64_t suspended_nanos; /* for so long in all, the monotonic clock has stood still */
  int64_t stopped_at_nanos; /* if not 0, it stands still now, and shows this */
  uint8_t rejected[PORTS];     /* whether a firewall rejects this process's calls to each port */
};

/* Never null. It is all zeros, so that nothing is amiss, until the file has been mapped. */
extern volatile struct control *shim_control;

/* Not the hooked clock, and never affected by it. */
int64_t shim_monotonic_nanos(void);
