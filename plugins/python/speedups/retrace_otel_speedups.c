// Encodes the common fields of a span, as encode_common_fields of retrace_otel/_encoder.py does. It returns None for any
// input that is rare, and that function then does the work. Field numbers are those of opentelemetry/proto/trace/v1/trace.proto.
#define Py_LIMITED_API 0x030A0000
#include <Python.h>
#include <stdbool.h>
#include <stdint.h>
#include <string.h>

// Below 2^14, so that each length has at most two bytes.
#define MAX_SPAN_BYTES 8192
// The tags, lengths and numbers that surround the strings of one field.
#define MAX_OVERHEAD_BYTES 32

enum { HAS_IS_REMOTE_FLAG = 0x100, IS_REMOTE_FLAG = 0x200 };
// Indexes in a SpanContext, which is a tuple.
enum { TRACE_ID, SPAN_ID, IS_REMOTE };

typedef struct {
  size_t size;
  uint8_t bytes[MAX_SPAN_BYTES];
} writer;

static void write_varint(writer *w, uint64_t number) {
  for (; number >= 0x80; number >>= 7) w->bytes[w->size++] = (uint8_t)(number | 0x80);
  w->bytes[w->size++] = (uint8_t)number;
}

static size_t measure_varint(uint64_t number) {
  size_t size = 1;
  for (; number >= 0x80; number >>= 7) size++;
  return size;
}

static void write_header(writer *w, uint8_t tag, uint64_t number) {
  w->bytes[w->size++] = tag;
  write_varint(w, number);
}

static void write_little_endian(writer *w, uint64_t number, int size) {
  for (int index = 0; index < size; index++) w->bytes[w->size++] = (uint8_t)(number >> 8 * index);
}

static void write_text(writer *w, uint8_t tag, const char *text, size_t size) {
  write_header(w, tag, size);
  memcpy(w->bytes + w->size, text, size);
  w->size += size;
}

// Writes the low 64 bits of id in big-endian order. This function and those below return false for rare input.
static bool write_id(writer *w, PyObject *id) {
  if (!id || !PyLong_CheckExact(id)) return false;
  uint64_t bits = PyLong_AsUnsignedLongLongMask(id);
  for (int shift = 56; shift >= 0; shift -= 8) w->bytes[w->size++] = (uint8_t)(bits >> shift);
  return true;
}

static bool write_trace_id(writer *w, PyObject *id) {
  PyObject *shift = PyLong_FromLong(64), *high = id && shift ? PyNumber_Rshift(id, shift) : NULL;
  write_header(w, 0x0a, 16);
  bool is_written = write_id(w, high) && write_id(w, id);
  Py_XDECREF(shift);
  Py_XDECREF(high);
  return is_written;
}

static bool write_time(writer *w, uint8_t tag, PyObject *time) {
  if (!PyLong_CheckExact(time)) return false;
  w->bytes[w->size++] = tag;
  write_little_endian(w, PyLong_AsUnsignedLongLong(time), 8);
  return !PyErr_Occurred();
}

// Returns the UTF-8 of text if w has space for it and for reserved_size more bytes, and otherwise NULL.
static const char *get_text(const writer *w, PyObject *text, size_t reserved_size, size_t *size) {
  Py_ssize_t length = 0;
  // A large string would keep the UTF-8 copy that the conversion makes.
  const char *bytes = PyUnicode_CheckExact(text) && PyUnicode_GetLength(text) < MAX_SPAN_BYTES ? PyUnicode_AsUTF8AndSize(text, &length) : NULL;
  *size = (size_t)length;
  return bytes && w->size + reserved_size + *size + MAX_OVERHEAD_BYTES <= MAX_SPAN_BYTES ? bytes : NULL;
}

static bool write_attribute(writer *w, PyObject *key, PyObject *value) {
  size_t key_size, text_size = 0, value_size;
  const char *key_bytes = get_text(w, key, 0, &key_size), *text = NULL;
  uint64_t number = 0;
  if (!key_bytes || key_size == 0) return false;
  if (PyBool_Check(value) || PyLong_CheckExact(value)) {
    number = (uint64_t)PyLong_AsLongLong(value);
    if (PyErr_Occurred()) return false;
    value_size = 1 + measure_varint(number);
  } else if (PyFloat_CheckExact(value)) {
    double real = PyFloat_AsDouble(value);
    memcpy(&number, &real, sizeof number);
    value_size = 1 + sizeof number;
  } else if ((text = get_text(w, value, key_size, &text_size))) {
    value_size = 1 + measure_varint(text_size) + text_size;
  } else {
    return false;
  }
  write_header(w, 0x4a, 1 + measure_varint(key_size) + key_size + 1 + measure_varint(value_size) + value_size);
  write_text(w, 0x0a, key_bytes, key_size);
  write_header(w, 0x12, value_size);
  if (text) {
    write_text(w, 0x0a, text, text_size);
  } else if (PyFloat_CheckExact(value)) {
    w->bytes[w->size++] = 0x21;
    write_little_endian(w, number, 8);
  } else {
    write_header(w, PyBool_Check(value) ? 0x10 : 0x18, number);
  }
  return true;
}

static bool write_span(writer *w, PyObject *const *arguments) {
  PyObject *context = arguments[0], *parent = arguments[1], *attributes = arguments[6], *key, *value;
  uint32_t flags = HAS_IS_REMOTE_FLAG;
  if (!write_trace_id(w, PyTuple_GetItem(context, TRACE_ID))) return false;
  write_header(w, 0x12, 8);
  if (!write_id(w, PyTuple_GetItem(context, SPAN_ID))) return false;
  if (parent != Py_None) {
    write_header(w, 0x22, 8);
    if (!write_id(w, PyTuple_GetItem(parent, SPAN_ID))) return false;
    PyObject *is_remote = PyTuple_GetItem(parent, IS_REMOTE);
    if (is_remote != Py_True && is_remote != Py_False) return false;
    flags |= is_remote == Py_True ? IS_REMOTE_FLAG : 0;
  }
  write_header(w, 0x30, (uint64_t)PyLong_AsLong(arguments[2]));
  if (PyErr_Occurred() || !write_time(w, 0x39, arguments[4]) || !write_time(w, 0x41, arguments[5])) return false;
  write_varint(w, 16 << 3 | 5);
  write_little_endian(w, flags, 4);
  size_t name_size;
  const char *name = get_text(w, arguments[3], 0, &name_size);
  if (!name || name_size == 0 || !PyDict_CheckExact(attributes)) return false;
  write_text(w, 0x2a, name, name_size);
  // No step runs Python code, so attributes cannot change meanwhile.
  for (Py_ssize_t position = 0; PyDict_Next(attributes, &position, &key, &value);) {
    if (!write_attribute(w, key, value)) return false;
  }
  return true;
}

static PyObject *encode_common_fields(PyObject *module, PyObject *const *arguments, Py_ssize_t count) {
  (void)module;
  writer w;
  w.size = 0;
  if (count != 7) return PyErr_Format(PyExc_TypeError, "encode_common_fields takes 7 arguments, not %zd", count);
  if (write_span(&w, arguments)) return PyBytes_FromStringAndSize((const char *)w.bytes, (Py_ssize_t)w.size);
  PyErr_Clear();
  Py_RETURN_NONE;
}

static PyMethodDef methods[] = {{"encode_common_fields", (PyCFunction)(void (*)(void))encode_common_fields, METH_FASTCALL, NULL}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, .m_name = "retrace_otel_speedups", .m_methods = methods};

PyMODINIT_FUNC PyInit_retrace_otel_speedups(void) { return PyModuleDef_Init(&definition); }
