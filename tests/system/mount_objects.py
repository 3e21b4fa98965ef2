"""The gateway's view of the files of a mount."""

from harness import BLOB_PREFIX, BUCKET


def put_object(member, key, content):
    member.make_gateway_client().put_object(Bucket="events", Key=key, Body=content)


def get_object(member, key):
    return member.make_gateway_client().get_object(Bucket="events", Key=key)["Body"].read()


def list_part_names(member, table="events"):
    return [part.name for part in member.client.list_parts(table)]


def restart_without_cache(member):
    member.terminate()
    member.restart(empty_disk=True)


def delete_all_blobs(cluster):
    client = cluster.store.make_s3_client()
    for key in cluster.store.list_objects(BLOB_PREFIX):
        client.delete_object(Bucket=BUCKET, Key=key)
