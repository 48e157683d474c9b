"""Uses HBase's Thrift server through happybase, and prints every answer. Takes its port."""

import sys

import happybase

FILTERS = [
    "PrefixFilter('row01')",
    "KeyOnlyFilter() AND PageFilter(3)",
    "SingleColumnValueFilter('f', 'n', =, 'binary:7', true, true)",
    "ValueFilter(=, 'substring:99') OR QualifierFilter(=, 'binary:none')",
    "RowFilter(=, 'regexstring:.*[05]7$') AND ColumnPaginationFilter(1, 1)",
    "TimestampsFilter(5)",
]


def write(table: happybase.Table) -> None:
    with table.batch(timestamp=10, batch_size=64) as batch:
        for n in range(500):
            batch.put(b"row%03d" % n, {b"f:n": b"%d" % (n % 13), b"g:t": b"text %d" % n})
    for timestamp in (5, 20, 30, 40):
        table.put(b"row001", {b"f:n": b"at %d" % timestamp, b"f:": b""}, timestamp=timestamp)
    table.put(b"\xff\x00", {b"g:\x00\xfe": bytes(range(256))}, timestamp=5)
    table.delete(b"row002")
    table.delete(b"row003", columns=[b"f:n"])
    table.delete(b"row004", columns=[b"g"])
    table.delete(b"row005", timestamp=9)


def read(table: happybase.Table) -> None:
    print(table.rows([b"row%03d" % n for n in range(7)] + [b"\xff\x00"], include_timestamp=True))
    print(table.row(b"row001", columns=[b"f"], timestamp=25), table.row(b"none"))
    print(table.cells(b"row001", b"f:n", versions=5, include_timestamp=True))
    print(list(table.scan(batch_size=7)))
    print(list(table.scan(row_prefix=b"row04", reverse=True)))
    print(list(table.scan(row_start=b"row100", row_stop=b"row200", columns=[b"g:t"], limit=5)))
    print(list(table.scan(row_stop=b"row003", scan_batching=1, sorted_columns=True)))
    for text in FILTERS:
        print(text, list(table.scan(filter=text)))


def count(table: happybase.Table) -> None:
    table.counter_set(b"counter", b"g:c", 40)
    print(table.counter_inc(b"counter", b"g:c", 5), table.counter_dec(b"counter", b"g:c"))
    print(table.counter_get(b"counter", b"g:c"), table.counter_get(b"counter", b"g:new"))


def main() -> None:
    connection = happybase.Connection("127.0.0.1", int(sys.argv[1]), table_prefix="thrift")
    connection.create_table("t", {"f": {"max_versions": 5}, "g": {"max_versions": 1}})
    table = connection.table("t")
    print(connection.tables(), sorted(table.families().items()))
    print([(region["start_key"], region["end_key"]) for region in table.regions()])
    write(table)
    read(table)
    count(table)
    connection.compact_table("t", major=True)
    connection.disable_table("t")
    print(connection.is_table_enabled("t"))
    connection.enable_table("t")
    read(table)
    connection.delete_table("t", disable=True)
    print(connection.tables())


main()
