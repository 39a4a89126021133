// JNI, unlike reflection, reaches the fields of lambdas, records and the JDK's own classes.
#include "holdfast_netty_References.h"

jobject Java_holdfast_netty_References_read(JNIEnv* env, jclass /*unused*/, jobject owner,
                                            jobject field) {
  jfieldID id = env->FromReflectedField(field);
  return id == nullptr ? nullptr : env->GetObjectField(owner, id);
}

void Java_holdfast_netty_References_write(JNIEnv* env, jclass /*unused*/, jobject owner,
                                          jobject field, jobject value) {
  if (jfieldID id = env->FromReflectedField(field)) env->SetObjectField(owner, id, value);
}

jobject Java_holdfast_netty_References_allocate(JNIEnv* env, jclass /*unused*/, jclass type) {
  return env->AllocObject(type);
}
