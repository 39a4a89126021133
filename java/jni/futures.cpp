// Reaches the private fields that lead from a CompletableFuture's task to its futures and function.
#include <jni.h>

#include "holdfast_netty_Futures.h"

namespace {

jfieldID find_field(JNIEnv* env, jobject owner, jstring name, jstring signature) {
  const char* const name_text = env->GetStringUTFChars(name, nullptr);
  if (name_text == nullptr) return nullptr;
  const char* const signature_text = env->GetStringUTFChars(signature, nullptr);
  jfieldID field = nullptr;
  if (signature_text != nullptr) {
    field = env->GetFieldID(env->GetObjectClass(owner), name_text, signature_text);
    env->ExceptionClear();  // The task of runAsync(), for one, waits for no future.
    env->ReleaseStringUTFChars(signature, signature_text);
  }
  env->ReleaseStringUTFChars(name, name_text);
  return field;
}

}  // namespace

jobject Java_holdfast_netty_Futures_field(JNIEnv* env, jclass /*unused*/, jobject owner,
                                          jstring name, jstring signature) {
  auto* const field = find_field(env, owner, name, signature);
  return field == nullptr ? nullptr : env->GetObjectField(owner, field);
}

void Java_holdfast_netty_Futures_setField(JNIEnv* env, jclass /*unused*/, jobject owner,
                                          jstring name, jstring signature, jobject value) {
  auto* const field = find_field(env, owner, name, signature);
  if (field != nullptr) env->SetObjectField(owner, field, value);
}
