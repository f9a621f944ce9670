"""The words that precede a serialized object in a ROOT file."""

import struct

import numpy as np

WORD = struct.Struct(">I")
BYTE_COUNT_FLAG = 0x40000000  # Set in a word that holds the size of the object after it.
NEW_CLASS_TAG = 0xFFFFFFFF  # The class tag of the first object of a class; the class name follows.
VECTOR_HEADER = np.dtype([("byte_count", ">u4"), ("version", ">u2"), ("item_count", ">u4")])
