// Reads the private fields that lead from a CompletableFuture's task to its futures.
#include <jni.h>

#include "holdfast_netty_Futures.h"

jobject Java_holdfast_netty_Futures_futureOf(JNIEnv* env, jclass /*unused*/, jobject task,
                                             jstring name) {
  const char* const text = env->GetStringUTFChars(name, nullptr);
  if (text == nullptr) return nullptr;
  jfieldID field =
      env->GetFieldID(env->GetObjectClass(task), text, "Ljava/util/concurrent/CompletableFuture;");
  env->ReleaseStringUTFChars(name, text);
  if (field != nullptr) return env->GetObjectField(task, field);
  env->ExceptionClear();  // The task of runAsync() waits for no future.
  return nullptr;
}
