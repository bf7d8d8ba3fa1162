#include "net/proof.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>

#include "base/invariant.h"

namespace varve {

std::string NewSecret() {
  std::string secret(kProofBytes, '\0');
  const int result = RAND_bytes(reinterpret_cast<unsigned char*>(secret.data()), kProofBytes);
  INVARIANT_EQ(result, 1, "the system gives random bytes");
  return secret;
}

std::string Prove(std::string_view secret, std::string_view statement) {
  std::string proof(kProofBytes, '\0');
  const unsigned char* result =
      HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
           reinterpret_cast<const unsigned char*>(statement.data()), statement.size(),
           reinterpret_cast<unsigned char*>(proof.data()), nullptr);
  INVARIANT(result != nullptr, "OpenSSL has HMAC-SHA256");
  return proof;
}

bool IsProof(std::string_view proof, std::string_view secret, std::string_view statement) {
  return proof.size() == kProofBytes &&
         CRYPTO_memcmp(proof.data(), Prove(secret, statement).data(), kProofBytes) == 0;
}

}  // namespace varve
