"""The run's object store: SeaweedFS, with one index, and volume servers behind S3 gateways."""

import json
import secrets
import subprocess
from pathlib import Path

BUCKET = "kedge"
S3_PORT = 8333
VOLUME_PORT = 8080
FILER_PORT = 8888
MASTER_PORT = 9333


def endpoint(host: str) -> str:
    return f"http://{host}:{S3_PORT}"


def gateways(hosts: list[str]) -> list[str]:
    """Every request passes the index on the first host, so that one serves nothing else."""
    return hosts[1:] or hosts


def write_keys(folder: Path) -> None:
    keys = {"accessKey": secrets.token_hex(8), "secretKey": secrets.token_hex(16)}
    identity = {"name": "kedge", "credentials": [keys], "actions": ["Admin"]}
    (folder / "s3.json").write_text(json.dumps({"identities": [identity]}))


def environment(folder: Path) -> dict[str, str]:
    """What gives a node the store's keys."""
    keys = json.loads((folder / "s3.json").read_text())["identities"][0]["credentials"][0]
    return {"AWS_ACCESS_KEY_ID": keys["accessKey"], "AWS_SECRET_ACCESS_KEY": keys["secretKey"]}


def make_bucket(folder: Path, host: str) -> None:
    """A bucket that exists already is no error."""
    user = 'user = "{}:{}"'.format(*environment(folder).values())
    curl = "curl --silent --show-error --config - --aws-sigv4 aws:amz:us-east-1:s3 --request PUT"
    subprocess.run([*curl.split(), f"{endpoint(host)}/{BUCKET}"], input=user, text=True, check=True)


def commands(folder: Path, host: str, hosts: list[str]) -> dict[str, str]:
    """What `host` runs, by name. Each service has its gRPC on the port after its own."""
    data, first = folder / "store", hosts[0]
    data.mkdir(exist_ok=True)
    master, filer = (f"{first}:{it}.{it + 1}" for it in (MASTER_PORT, FILER_PORT))

    def listen(port: int) -> str:
        return f"-ip.bind=0.0.0.0 -port={port} -port.grpc={port + 1}"

    lines = {}
    if host in gateways(hosts):
        lines["volume"] = f"{listen(VOLUME_PORT)} -ip={host} -master={master} -dir={data} -max=100"
        lines["s3"] = f"{listen(S3_PORT)} -port.iceberg=0 -filer={filer} -config={folder}/s3.json"
    if host == first:
        lines["master"] = f"{listen(MASTER_PORT)} -ip={host} -mdir={data} -peers=none"
        lines["master"] += " -volumeSizeLimitMB=1000 -telemetry=false"
        lines["filer"] = f"{listen(FILER_PORT)} -ip={host} -master={master} -defaultStoreDir={data}"
    return {f"store-{name}-{host}": f"weed {name} {flags}" for name, flags in lines.items()}
