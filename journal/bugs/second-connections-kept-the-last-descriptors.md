# Second connections kept the last descriptors

Status: fixed.

Found by: a program with `ulimit -n 300` and 87 jars, which opened one client after another to three servers. The 27th and 28th timed out with "no coordinator said where the table is", while the others held patient connections that they could do without.

[Those gave way](../decisions/client-ticks.md#six-hundred-servers) only once the process's *connections* took seven eighths of its limit. A program whose own files and sockets take over an eighth runs out before that.

Now an eighth of them gives way whenever a connection finds no descriptor, and no new one is made for a minute. The same program then opened all its 32 clients, and none but the first took over 1.5 s.
Counting the process's open files would also protect the program's own, but means listing a folder of thousands for each connection.

Test: `SecondConnectionsTest`. Only the run by hand shows that a failed connection reaches that code.
