// A durable GET and SET server, one request to a connection. Its argument names a mistake to make.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
  const char *bug = argv[1];
  signal(SIGPIPE, SIG_IGN);
  int listener = socket(AF_INET, SOCK_STREAM, 0), f = open("values", O_CREAT | O_RDWR, 0644);
  if (ftruncate(f, 1 << 20) || fsync(f)) return 1;
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
  bind(listener, (void *)&(struct sockaddr_in){AF_INET, htons(6379)}, 16);
  listen(listener, 999);
  for (;;) {
    int s = accept(listener, 0, 0), got = 0, n, words = 0, lines = 0;
    setsockopt(s, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 100000}, 16);
    char request[999] = "", verb[9], value[512] = "";
    while ((!words || lines < 1 + 2 * words) && (n = read(s, request + got, 998 - got)) > 0) {
      while (n--) lines += request[got++] == '\n';
      words = atoi(request + 1);
    }
    unsigned key;
    if (words && lines == 1 + 2 * words && sscanf(request, "%*s %*s %8s %*s k%u %*s %99s", verb, &key, value) >= 2) {
      if (verb[0] == 'S') {
        pwrite(f, value, 512, key * 512);
        if (!strcmp(bug, "no_sync") || !fsync(f)) dprintf(s, "%s\r\n", strncmp(bug, "SET", 3) ? "+OK" : bug + 3);
      } else {
        pread(f, value, 511, key * 512);
        int is_spoilt = rand() % 4 == 0;
        if (!*value) dprintf(s, "%s\r\n", strncmp(bug, "GET", 3) ? "$-1" : bug + 3);
        else if (!strcmp(bug, "wrong_value") && is_spoilt) dprintf(s, "$3\r\nabc\r\n");
        else dprintf(s, "$%zu\r\n%s\r\n", strlen(value), value);
      }
    }
    close(s);
  }
}
