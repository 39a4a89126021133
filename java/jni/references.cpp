// JNI, unlike reflection, reaches the fields of lambdas, records and the JDK's own classes.
#include <bit>

#include "holdfast_netty_References.h"

jobject Java_holdfast_netty_References_read(JNIEnv* env, jclass /*unused*/, jobject owner,
                                            jobject field) {
  jfieldID id = env->FromReflectedField(field);
  return id == nullptr ? nullptr : env->GetObjectField(owner, id);
}

jlong Java_holdfast_netty_References_readBits(JNIEnv* env, jclass /*unused*/, jobject owner,
                                              jobject field, jchar type) {
  jfieldID id = env->FromReflectedField(field);
  switch (id == nullptr ? 0 : type) {
    case 'Z':
      return env->GetBooleanField(owner, id);
    case 'B':
      return env->GetByteField(owner, id);
    case 'C':
      return env->GetCharField(owner, id);
    case 'S':
      return env->GetShortField(owner, id);
    case 'I':
      return env->GetIntField(owner, id);
    case 'J':
      return env->GetLongField(owner, id);
    case 'F':
      return std::bit_cast<jint>(env->GetFloatField(owner, id));
    case 'D':
      return std::bit_cast<jlong>(env->GetDoubleField(owner, id));
    default:
      return 0;
  }
}

void Java_holdfast_netty_References_write(JNIEnv* env, jclass /*unused*/, jobject owner,
                                          jobject field, jobject value) {
  if (jfieldID id = env->FromReflectedField(field)) env->SetObjectField(owner, id, value);
}

jobject Java_holdfast_netty_References_allocate(JNIEnv* env, jclass /*unused*/, jclass type) {
  return env->AllocObject(type);
}
