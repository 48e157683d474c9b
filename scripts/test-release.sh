#!/usr/bin/env bash
# Takes a release archive, the shaded client and the jar for HBase's API, and uses them as someone
# would who has a JDK and no Maven, git or sources.
set -euo pipefail
shopt -s extglob
root=$(readlink -f "$(dirname "$0")/..")
source "$root/scripts/jdk.sh"
archive=$1 shaded_client=$2 hbase_api=$3
scratch=$(mktemp -d)
home="$scratch/moved here"
aws=(AWS_EC2_METADATA_DISABLED=true AWS_REGION=us-east-1)

refloat() {
  env -i PATH="$scratch/path:$JAVA_HOME/bin" REFLOAT_CLUSTER="$scratch/cluster" \
    REFLOAT_JAVA_OPTS="${options:-}" "${aws[@]}" "$home/bin/refloat" "$@"
}

fail() {
  echo "test-release: $1" >&2
  exit 1
}

allow() {
  for program; do
    if found=$(command -v "$program"); then ln -s "$found" "$scratch/path"; fi
  done
}

trap 'options= refloat cluster down >/dev/null 2>&1 || true; rm -rf "$scratch"' EXIT
mkdir "$scratch/path"
allow bash nohup readlink rm setsid
tar -xzf "$archive" -C "$scratch"
cd "$scratch"

unpacked=$(echo "$scratch"/refloat-*)
"$JAVA_HOME/bin/java" "$root/scripts/CheckLinks.java" "$unpacked" || fail "its pages have dead links"
home=$unpacked refloat --help >/dev/null || fail "it does not run before it is prepared"
home=$unpacked refloat prepare || fail "it cannot be prepared"
cp -Rp "$unpacked" "$home" && rm -rf "$unpacked"

# From here on a start-up cache that does not fit the copy is an error.
options=-XX:AOTMode=on
[[ $(refloat --version) == "refloat "[0-9]*" (commit $(<"$home/COMMIT"))" ]] || fail "it does not know its version"
refloat cluster up --racks 3 --servers 1 --file-nodes 3 --coordinators 1 --catalog-members 5 >/dev/null
refloat table create greetings --family f >/dev/null
refloat put greetings row f:q 'grüß dich' >/dev/null
[[ $(refloat get greetings row) == *'grüß dich'* ]] || fail "what was put did not come back"
refloat drill simulation --help >/dev/null || fail "it has no drills"

# HBase's jars, with their old protobuf, come first.
hbase=$root/clients/hbase/target/hbase
sed 's/import com.google/import io.refloat.shaded.com.google/' "$root/examples/Hello.java" >Hello.java
coordinators=$(refloat cluster up | sed -n 's/^Clients connect to //p')
[[ $("$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
  -cp "$hbase/lib/*:$shaded_client" Hello.java "$coordinators") == *'host-2 0.12'* ]] ||
  fail "the shaded client does not work beside HBase's"
[[ $("$hbase/java" -Dlevel=WARN -cp "$hbase:$hbase/lib/*:$hbase_api" "$root/examples/HelloHBase.java" "$coordinators") == *'host-2 0.12'* ]] ||
  fail "an HBase program does not run on Java 17 with our jar"
refloat cluster down >/dev/null

# The gateway, Hadoop and YCSB come in archives of their own, and only the processes that use them open their jars.
! compgen -G "$home/lib/@(*bigtable*|*hadoop*|*hdfs*|*ycsb*|core-*|*drill*.jar|*simulation*|*shim*)" || fail "an add-on is on everybody's class path"
[[ $(refloat backup list --from s3://backups 2>&1 || true) == *'-s3 archive'* ]] || fail "it does not say that S3 is not installed"
tar -xf "${archive%.tar.gz}-s3.tar" -C "$home" --strip-components 1
mkdir "$scratch/s3"
echo '<configuration><root level="off"/></configuration>' >"$scratch/quiet.xml"
coproc s3_server {
  cd "$root/store/s3"
  exec "$JAVA_HOME/bin/java" -Dlogback.configurationFile="$scratch/quiet.xml" \
    -cp "$home/lib/*:$home/lib-s3/*" src/test/java/io/refloat/s3/S3Server.java "$scratch/s3"
}
read -r -t 600 endpoint key secret <&"${s3_server[0]}" || fail "the S3 server does not start"
[[ $endpoint == http://127.0.0.1:* ]] || fail "the S3 server said '$endpoint $key $secret'"
aws+=(AWS_ENDPOINT_URL_S3="$endpoint" AWS_ACCESS_KEY_ID="$key" AWS_SECRET_ACCESS_KEY="$secret")
refloat cluster up >/dev/null
refloat backup create greetings monday --to s3://backups/release >/dev/null
refloat backup verify monday --from s3://backups/release >/dev/null
refloat backup restore monday --from s3://backups/release --as restored >/dev/null
[[ $(refloat get restored row) == *'grüß dich'* ]] || fail "what was backed up to S3 did not come back"
refloat backup schedule set site --table restored --every 1h --keep 1d --to s3://backups/release >/dev/null 2>&1
until [[ $(refloat backup schedule list --json) != *'"starting"'* ]]; do sleep 0.5; done
refloat backup schedule remove site >/dev/null
refloat table drop restored --yes >/dev/null 2>&1
refloat backup schedule restore site --from s3://backups/release >/dev/null
[[ $(refloat get restored row) == *'grüß dich'* ]] || fail "what a schedule backed up to S3 did not come back"
refloat cluster down >/dev/null
tar -xf "${archive%.tar.gz}-gateway.tar" -C "$home" --strip-components 1
[[ $(refloat cluster up --gateway) == *BIGTABLE_EMULATOR_HOST=* ]] || fail "the gateway does not start"
refloat cluster down >/dev/null
rm -rf "$scratch/cluster"
up_on_hdfs() { refloat cluster up --storage hdfs --racks 3 --servers 1 --file-nodes 3 --coordinators 1; }
[[ $(up_on_hdfs 2>&1 || true) == *'-hdfs archive'* ]] || fail "it does not say that HDFS is not installed"
tar -xf "${archive%.tar.gz}-hdfs.tar" -C "$home" --strip-components 1
# Hadoop's own NameNode and DataNodes run these.
allow chmod df ls stat
up_on_hdfs >/dev/null
refloat table create greetings --family f >/dev/null
refloat put greetings row f:q hello >/dev/null
refloat cluster down >/dev/null
refloat cluster up >/dev/null
[[ $(refloat get greetings row) == *hello* ]] || fail "what was put on HDFS did not come back"
tar -xf "${archive%.tar.gz}-ycsb.tar" -C "$home" --strip-components 1
refloat bench ycsb --cluster "$scratch/cluster" --records 200 --threads 4 --each 1s --only E,F >/dev/null
refloat cluster down >/dev/null
echo "The release archive works."
