// Writes the frames of docs/formats/queue.md to a mapping, which Node.js itself cannot create. This addon is optional: without
// it each frame is one pwrite. It declares what it uses of Node-API, so its build needs no other header.
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

typedef struct napi_env__ *napi_env;
typedef struct napi_value__ *napi_value;
typedef struct napi_callback_info__ *napi_callback_info;

// Each returns zero for success.
int napi_get_cb_info(napi_env, napi_callback_info, size_t *count, napi_value *arguments, napi_value *receiver, void **data);
int napi_get_value_uint32(napi_env, napi_value, uint32_t *result);
int napi_get_buffer_info(napi_env, napi_value, void **data, size_t *size);
int napi_create_function(napi_env, const char *name, size_t length, napi_value (*)(napi_env, napi_callback_info), void *data, napi_value *result);
int napi_add_finalizer(napi_env, napi_value, void *data, void (*finalize)(napi_env, void *data, void *hint), void *hint, void *reference);
int napi_throw_range_error(napi_env, const char *code, const char *message);

// Offsets in a frame.
enum { SIZE_OFFSET = 4, CHECK_OFFSET = 8, RECORD_OFFSET = 12 };

struct mapping {
  uint8_t *address;
  size_t size;
};

// Entry [n][b] is the remainder of the byte b and n zero bytes. Not every build of Node.js exports its zlib.
static uint32_t crc_table[16][256];

__attribute__((constructor)) static void fill_crc_table(void) {
  for (int index = 0; index < 16 * 256; index++) {
    uint32_t remainder = index < 256 ? (uint32_t)index : crc_table[index / 256 - 1][index % 256];
    for (int bit = 0; bit < 8; bit++) remainder = remainder >> 1 ^ (remainder & 1 ? 0xedb88320 : 0);
    crc_table[index / 256][index % 256] = remainder;
  }
}

static uint32_t compute_crc32(const uint8_t *bytes, size_t size) {
  uint32_t crc = UINT32_MAX;
  for (; size >= 16; bytes += 16, size -= 16) {
    uint32_t next = 0;
#pragma GCC unroll 16
    for (int index = 15; index >= 0; index--) next ^= crc_table[15 - index][bytes[index] ^ (index < 4 ? crc >> 8 * index & 0xff : 0)];
    crc = next;
  }
  for (; size > 0; bytes++, size--) crc = crc_table[0][(crc ^ *bytes) & 0xff] ^ crc >> 8;
  return ~crc;
}

static void unmap_file(napi_env env, void *data, void *hint) {
  (void)env, (void)hint;
  struct mapping *mapping = data;
  munmap(mapping->address, mapping->size);
  free(mapping);
}

// copyFrame(buffer, offset) xors the CRC-32 of the records into the check of the frame in buffer, and copies the frame to offset.
static napi_value copy_frame(napi_env env, napi_callback_info info) {
  napi_value arguments[2];
  size_t count = 2, capacity;
  void *data, *bytes;
  uint32_t offset, record_size, check;
  if (!napi_get_cb_info(env, info, &count, arguments, NULL, &data) && !napi_get_buffer_info(env, arguments[0], &bytes, &capacity) &&
      !napi_get_value_uint32(env, arguments[1], &offset) && capacity >= RECORD_OFFSET) {
    const struct mapping *mapping = data;
    uint8_t *frame = bytes;
    memcpy(&record_size, frame + SIZE_OFFSET, sizeof record_size);
    uint64_t size = (uint64_t)RECORD_OFFSET + record_size;
    if (size <= capacity && offset + size <= mapping->size) {
      memcpy(&check, frame + CHECK_OFFSET, sizeof check);
      check ^= compute_crc32(frame + RECORD_OFFSET, record_size);
      memcpy(frame + CHECK_OFFSET, &check, sizeof check);
      memcpy(mapping->address + offset, frame, size);
      return NULL;
    }
  }
  napi_throw_range_error(env, NULL, "the frame exceeds its buffer or the mapping");
  return NULL;
}

// mapFile(descriptor, size) returns a copyFrame function, whose collection unmaps the file, or undefined after an error.
static napi_value map_file(napi_env env, napi_callback_info info) {
  napi_value arguments[2], function;
  size_t count = 2;
  uint32_t descriptor, size;
  if (napi_get_cb_info(env, info, &count, arguments, NULL, NULL) || napi_get_value_uint32(env, arguments[0], &descriptor) ||
      napi_get_value_uint32(env, arguments[1], &size)) {
    return NULL;
  }
  struct mapping *mapping = malloc(sizeof *mapping);
  if (!mapping) return NULL;
  mapping->size = size;
  mapping->address = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED, (int)descriptor, 0);
  if (mapping->address == MAP_FAILED) {
    free(mapping);
    return NULL;
  }
  if (napi_create_function(env, NULL, 0, copy_frame, mapping, &function) || napi_add_finalizer(env, function, mapping, unmap_file, NULL, NULL)) {
    unmap_file(env, mapping, NULL);
    return NULL;
  }
  return function;
}

// The module is the function mapFile.
napi_value napi_register_module_v1(napi_env env, napi_value exports) {
  napi_value function;
  return napi_create_function(env, NULL, 0, map_file, NULL, &function) ? exports : function;
}
