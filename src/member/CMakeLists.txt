blobpool_add_module(member blobpool_blobs blobpool_replication blobpool_maintenance blobpool_upgrade
                    blobpool_http)
