# The add-ons' libraries

## The problem

A review (A7) found libraries with known vulnerabilities in two add-ons. YCSB's had HTrace 4.1.0, with jackson-databind 2.4.0 inside. That of HDFS had Netty 4.1.130. Nobody showed that either could be reached, but a user's scanner reports them.

Neither was a dependency that a version number could raise. Hadoop's three shaded jars have well over a hundred libraries inside, among them ZooKeeper, JSch and a JDBC driver, and 3.5.0 is its newest release.

## Options

| option | verdict |
|---|---|
| Shade Hadoop's jars again, with Netty replaced | It cures one library, and hides the rest from Maven as before |
| **Use Hadoop's plain jars, with none of their dependencies, and name those that are needed** | Chosen. Each is at its newest release, and can be raised by itself. Netty, Jackson and Guava are the main archive's |
| Take Jackson out of HTrace's jar | It still ships a project that has ended |
| **Use HBase's empty implementation of HTrace's API** | Chosen. YCSB's tracing, which we never used, does nothing |

The gateway's add-on has only Bigtable's generated classes and RE2/J.

The add-on for HDFS went from about 100 MB to 40. Its tests pass on these jars, and so did a fence with Kerberos and a short run of YCSB. No test checks the versions.

## What is left

- Jetty 9.4.58 is the last public release of its line, and Hadoop's daemons do not run on a later line. Only the NameNode and DataNodes of a local cluster start it, on loopback.
- Hadoop's own copies of Protobuf and Guava are at their newest release, and move only with that.
- We had no database of vulnerabilities, so the rule was simply the newest release.
- A feature of Hadoop's client that no test uses may lack a library, and would fail with the name of the missing class. A jar that is put in `lib-hdfs` is loaded.
