"""The check's gRPC client keeps the classes that it makes by reflection (PR63)."""

import gc
import weakref

from google.protobuf.descriptor_pb2 import FieldDescriptorProto, FileDescriptorProto
from google.protobuf.descriptor_pool import DescriptorPool

from testing.review.rpc import class_of


def test_no_class_of_a_reply_is_left_to_the_collector() -> None:
    file, pool = FileDescriptorProto(name="page.proto"), DescriptorPool()
    file.message_type.add(name="Place")
    file.message_type.add(name="Page").field.add(
        name="next", number=1, type=FieldDescriptorProto.TYPE_MESSAGE, type_name="Place"
    )
    pool.Add(file)
    page = class_of(pool.FindMessageTypeByName("Page"))()
    classes = [weakref.ref(type(it)) for it in (page, page.next)]
    del page

    gc.collect()

    assert all(it() for it in classes)
