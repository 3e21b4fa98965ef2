#pragma once

// The prebuilt Abseil and libprotobuf are not instrumented. They grow a RepeatedField, or reuse a
// hash table's slot, without updating the annotations that their headers apply under ASan. This
// header precedes Abseil's on the include path, and disables those two libraries' annotations only.
#include_next <absl/base/config.h>

#undef ABSL_HAVE_ADDRESS_SANITIZER
