/*
 * Loses packets from chosen nodes. Every socket carries a filter that the kernel runs before TCP
 * or UDP sees one, so the loss is silent, and retransmission and back-off are the real ones.
 *
 * A node is known by the port that it listens on. Its replies come from that port, and its own
 * connections are made from the address 127.1.x.y that spells it. Any other caller is a client,
 * and counts as the node on port 0. Its datagrams all come from that port.
 *
 * It also plays a firewall that rejects a node's own connections to chosen ports: new ones are
 * refused, and open ones are reset at both ends.
 */
#include "control.h"

#include <arpa/inet.h>
#include <dirent.h>
#include <errno.h>
#include <linux/filter.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#define NODE_NETWORK 0x7f01
#define PROTOCOL (SKF_NET_OFF + 9)
#define SOURCE_ADDRESS (SKF_NET_OFF + 12)
#define CLIENTS 0
#define KEEP UINT32_MAX

static pthread_once_t started = PTHREAD_ONCE_INIT;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static struct sock_filter code[BPF_MAXINSNS];
static struct sock_fprog filter = {0, code};

static void emit(uint16_t operation, uint32_t operand, uint8_t skip_if_true, uint8_t skip_if_false) {
  if (filter.len == BPF_MAXINSNS) abort();
  code[filter.len++] = (struct sock_filter){operation, skip_if_true, skip_if_false, operand};
}

static void build_filter(void) {
  filter.len = 0;
  emit(BPF_LD | BPF_B | BPF_ABS, PROTOCOL, 0, 0);
  emit(BPF_JMP | BPF_JEQ | BPF_K, IPPROTO_UDP, 8, 0);
  emit(BPF_LD | BPF_H | BPF_ABS, SOURCE_ADDRESS, 0, 0);
  emit(BPF_JMP | BPF_JEQ | BPF_K, NODE_NETWORK, 0, 2);
  emit(BPF_LD | BPF_H | BPF_ABS, SOURCE_ADDRESS + 2, 0, 0);
  emit(BPF_JMP | BPF_JA, 5, 0, 0);
  emit(BPF_LD | BPF_H | BPF_ABS, 2, 0, 0); /* the destination port */
  emit(BPF_JMP | BPF_JEQ | BPF_K, shim_control->own_port, 0, 2);
  emit(BPF_LD | BPF_IMM, CLIENTS, 0, 0);
  emit(BPF_JMP | BPF_JA, 1, 0, 0);
  emit(BPF_LD | BPF_H | BPF_ABS, 0, 0, 0); /* the source port */
  for (int port = 0; port < PORTS; port++) {
    if (!shim_control->loss_percent[port]) continue;
    emit(BPF_JMP | BPF_JEQ | BPF_K, port, 0, 5);
    emit(BPF_LD | BPF_W | BPF_ABS, SKF_AD_OFF + SKF_AD_RANDOM, 0, 0);
    emit(BPF_ALU | BPF_MOD | BPF_K, 100, 0, 0);
    emit(BPF_JMP | BPF_JGE | BPF_K, shim_control->loss_percent[port], 1, 0);
    emit(BPF_RET | BPF_K, 0, 0, 0);
    emit(BPF_RET | BPF_K, KEEP, 0, 0);
  }
  emit(BPF_RET | BPF_K, KEEP, 0, 0);
}

static int speaks(int file, int wanted) {
  int protocol;
  socklen_t size = sizeof protocol;
  return getsockopt(file, SOL_SOCKET, SO_PROTOCOL, &protocol, &size) == 0 && protocol == wanted;
}

static int is_tcp(int file) { return speaks(file, IPPROTO_TCP); }

static void attach(int file) {
  if (!is_tcp(file) && !speaks(file, IPPROTO_UDP)) return;
  pthread_mutex_lock(&lock);
  int failed = setsockopt(file, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter);
  if (failed && errno != EBADF && errno != ENOTSOCK) shim_control->links_error = errno;
  pthread_mutex_unlock(&lock);
}

/* The port is at the same place in both kinds of address. */
static int port_of(const void *address) { return ntohs(((const struct sockaddr_in *)address)->sin_port); }

static void reset_if_rejected(int file) {
  struct sockaddr_in6 own, peer;
  socklen_t own_size = sizeof own, peer_size = sizeof peer;
  if (!is_tcp(file) || getsockname(file, (struct sockaddr *)&own, &own_size) != 0 ||
      getpeername(file, (struct sockaddr *)&peer, &peer_size) != 0) return;
  struct sockaddr nowhere = {.sa_family = AF_UNSPEC};
  if (port_of(&own) != shim_control->own_port && shim_control->rejected[port_of(&peer)])
    syscall(SYS_connect, file, &nowhere, sizeof nowhere);
}

static void refresh(void) {
  int64_t wanted = shim_control->links_wanted;
  __sync_synchronize();
  pthread_mutex_lock(&lock);
  build_filter();
  pthread_mutex_unlock(&lock);
  DIR *files = opendir("/proc/self/fd");
  if (!files) return;
  for (struct dirent *file; (file = readdir(files));) {
    attach(atoi(file->d_name));
    reset_if_rejected(atoi(file->d_name));
  }
  closedir(files);
  shim_control->links_applied = wanted;
}

static void *follow_changes(void *unused) {
  for (;;) {
    if (shim_control->links_applied != shim_control->links_wanted) refresh();
    usleep(10000);
  }
  return unused;
}

static void start(void) {
  pthread_t follower;
  refresh();
  if (pthread_create(&follower, NULL, follow_changes, NULL) != 0) abort();
}

static void adopt(int file) {
  pthread_once(&started, start);
  attach(file);
}

/* A JVM reaches IPv4 addresses through IPv6 sockets, where the system has them. */
static void bind_to_own_address(int file, int family) {
  uint32_t own = htonl(NODE_NETWORK << 16 | shim_control->own_port);
  struct sockaddr_in v4 = {.sin_family = AF_INET, .sin_addr = {own}};
  struct sockaddr_in6 v6 = {.sin6_family = AF_INET6, .sin6_addr.s6_addr32 = {0, 0, htonl(0xffff), own}};
  int yes = 1;
  setsockopt(file, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &yes, sizeof yes);
  if (family == AF_INET) syscall(SYS_bind, file, &v4, sizeof v4);
  if (family == AF_INET6) syscall(SYS_bind, file, &v6, sizeof v6);
}

int connect(int file, __CONST_SOCKADDR_ARG to, socklen_t size) {
  if (is_tcp(file)) {
    adopt(file);
    if (shim_control->rejected[port_of(to.__sockaddr__)]) {
      errno = ECONNREFUSED;
      return -1;
    }
    bind_to_own_address(file, to.__sockaddr__->sa_family);
  }
  return syscall(SYS_connect, file, to.__sockaddr__, size);
}

int bind(int file, __CONST_SOCKADDR_ARG own, socklen_t size) {
  if (speaks(file, IPPROTO_UDP)) adopt(file);
  return syscall(SYS_bind, file, own.__sockaddr__, size);
}

int listen(int file, int backlog) {
  adopt(file);
  return syscall(SYS_listen, file, backlog);
}

/* A connection inherits the listener's filter, which may have changed while it waited its turn. */
int accept4(int file, __SOCKADDR_ARG from, socklen_t *size, int flags) {
  int accepted = syscall(SYS_accept4, file, from.__sockaddr__, size, flags);
  if (accepted >= 0) adopt(accepted);
  return accepted;
}

int accept(int file, __SOCKADDR_ARG from, socklen_t *size) { return accept4(file, from, size, 0); }
