#pragma once

#include "filesystem/content/content_store.h"
#include "filesystem/policy/policy.h"
#include "filesystem/tree/ref_index.h"
#include "filesystem/tree/tree.h"

// The file system's names that ClickHouse's disk uses throughout.

namespace blobpool::clickhouse {

using filesystem::CompletedRename;
using filesystem::ContentStore;
using filesystem::DirectoryRole;
using filesystem::Durability;
using filesystem::FileContent;
using filesystem::FileResult;
using filesystem::FileStatus;
using filesystem::Inode;
using filesystem::make_errno;
using filesystem::Node;
using filesystem::NodePointer;
using filesystem::NodeType;
using filesystem::Path;
using filesystem::ProcessFinder;
using filesystem::ProcessId;
using filesystem::RefIndex;
using filesystem::RefLocation;
using filesystem::RefPath;
using filesystem::split_path;
using filesystem::ThreadId;
using filesystem::Tree;

}  // namespace blobpool::clickhouse
