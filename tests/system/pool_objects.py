"""Direct access to the objects of a test's pool, to damage or restore them."""

import json
from contextlib import suppress

from harness import BLOB_PREFIX, BUCKET, POOL_PREFIX, wait_until


def read_object(cluster, key):
    return cluster.store.make_s3_client().get_object(Bucket=BUCKET, Key=key)["Body"].read()


def write_object(cluster, key, content):
    cluster.store.make_s3_client().put_object(Bucket=BUCKET, Key=key, Body=content)


def copy_live_pool(source, target):
    """Lists again until no key is new, since a copied head may name an object that was unlisted."""
    reader, writer = source.store.make_s3_client(), target.store.make_s3_client()
    copied_keys = set()
    while keys := source.store.list_objects("pool/", client=reader).keys() - copied_keys:
        for key in keys:
            with suppress(reader.exceptions.NoSuchKey):  # The collector has deleted it.
                content = reader.get_object(Bucket=BUCKET, Key=key)["Body"].read()
                writer.put_object(Bucket=BUCKET, Key=key, Body=content)
        copied_keys |= keys


def delete_object(cluster, key):
    cluster.store.make_s3_client().delete_object(Bucket=BUCKET, Key=key)


def flip_bit(cluster, key):
    content = bytearray(read_object(cluster, key))
    content[len(content) // 2] ^= 1
    write_object(cluster, key, bytes(content))


def get_member_info(cluster, member_name):
    listing = json.loads(cluster.run_cli("member", "ls", "--json", *cluster.pool_arguments).stdout)
    (member,) = (member for member in listing["members"] if member["name"] == member_name)
    return member


def get_head_key(cluster, member_name):
    return f"{POOL_PREFIX}/heads/{get_member_info(cluster, member_name)['namespace_id']}"


def inspect_object(cluster, key):
    """Returns the JSON text of the decoded object."""
    return cluster.run_cli("inspect", key, *cluster.pool_arguments).stdout


def insert_and_list_blobs(cluster, member, part, files):
    """Inserts a part into table t, and returns the keys of the blobs that this adds."""
    old_keys = set(cluster.store.list_objects(BLOB_PREFIX))
    member.client.insert_part("t", part, files)
    return wait_until(lambda: set(cluster.store.list_objects(BLOB_PREFIX)) - old_keys, "an upload")


def find_blob_keys(cluster, content):
    """Returns the keys of the blobs that contain `content`."""
    client = cluster.store.make_s3_client()
    keys = []
    for key in cluster.store.list_objects(BLOB_PREFIX, client):
        with suppress(client.exceptions.NoSuchKey):  # The collector has deleted it.
            if content in client.get_object(Bucket=BUCKET, Key=key)["Body"].read():
                keys.append(key)
    return keys
