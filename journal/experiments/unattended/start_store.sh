#!/bin/bash
# Usage: start_store.sh DIRECTORY BIND_ADDRESS S3_PORT BUCKET
# Starts SeaweedFS's `weed` in the background with the keys in AWS_ACCESS_KEY_ID and
# AWS_SECRET_ACCESS_KEY, and returns when the bucket accepts writes. DIRECTORY/pid has its process
# id. It also uses the next 7 ports on loopback. The same command restarts it with its data.
set -eu
mkdir -p "$1" && cd "$1"
cat > s3.json <<END
{"identities": [{"name": "job", "actions": ["Admin", "Read", "List", "Write"],
  "credentials": [{"accessKey": "$AWS_ACCESS_KEY_ID", "secretKey": "$AWS_SECRET_ACCESS_KEY"}]}]}
END
port=$3 port_options=()
for name in {s3,master,volume,filer}.{port,port.grpc}; do
    port_options+=("-$name=$((port++))")
done
weed server -s3 -s3.config=s3.json -s3.port.iceberg=0 -s3.ip.bind="$2" -dir=. "${port_options[@]}" \
    -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none \
    -filer.localSocket=filer.sock -s3.localSocket=s3.sock \
    -volume.max=64 -volume.minFreeSpace=64MiB >> weed.log 2>&1 &
echo $! > pid
host=${2/0.0.0.0/127.0.0.1}
until (: < "/dev/tcp/$host/$3") 2> /dev/null; do
    kill -0 "$(cat pid)"
    sleep 0.2
done
python3 - "http://$host:$3" "$4" <<END
import sys, s3fs
filesystem = s3fs.S3FileSystem(endpoint_url=sys.argv[1])
filesystem.makedirs(sys.argv[2], exist_ok=True)
for _ in range(2):  # After its first write, a new master defers writes for 15 s.
    filesystem.pipe(sys.argv[2] + "/started", b"1")
END
